# Reads the output of `go test -v`, and drops that of the tests that passed. It exits with 1 if a test was skipped,
# unless -short left it out of a package that another stage runs in full.
# The packages that passed come first, so that the end of a log has the failures.

BEGIN { run_in_full = "^causeway/(cmd/causeway|model|packaging|internal/testbed/(sim/.*|bench|bench/.*|e2e))$" }

/^(panic|fatal error): / { crashed = 1 }
crashed && !/^FAIL\t/ { trouble = trouble $0 "\n"; next }

/^=== / { test = $3; next }
/^ *--- (PASS|FAIL|SKIP): / {
	if ($2 == "SKIP:" && output[$3] ~ /: -short /) {
		left_out = left_out $0 "\n"
	} else if ($2 != "PASS:") {
		trouble = trouble $0 "\n" output[$3]
		if ($2 == "SKIP:") skipped = 1
	}
	delete output[$3]
	test = ""
	next
}

# A package's last line. Tests that never ended have their say here.
/^(ok  |FAIL|\?   )\t/ {
	if ($1 == "FAIL") for (name in output) trouble = trouble "--- unfinished: " name "\n" output[name]
	if ($1 == "FAIL") trouble = trouble $0 "\n"
	if ($1 == "ok") print
	if (left_out != "" && $2 !~ run_in_full) {
		trouble = trouble left_out "No stage runs all of " $2 ".\n"
		skipped = 1
	}
	left_out = ""
	split("", output)
	test = ""
	crashed = 0
	next
}

test != "" { output[test] = output[test] $0 "\n"; next }
$0 != "PASS" { trouble = trouble $0 "\n" }

END {
	printf "%s", trouble
	if (skipped) print "Tests were skipped: install what they ask for, and add it to .ci/run."
	exit skipped
}
