# Reads the output of `go test -v`, and drops that of the tests that passed. It exits with 1 if a test was skipped.
# The packages that passed come first, so that the end of a log has the failures.

/--- SKIP/ { skipped = 1 }
/^(panic|fatal error): / { crashed = 1 }
crashed && !/^FAIL\t/ { trouble = trouble $0 "\n"; next }

/^=== / { test = $3; next }
/^ *--- (PASS|FAIL|SKIP): / {
	if ($2 != "PASS:") trouble = trouble $0 "\n" output[$3]
	delete output[$3]
	test = ""
	next
}

# A package's last line. Tests that never ended have their say here.
/^(ok  |FAIL|\?   )\t/ {
	if ($1 == "FAIL") for (name in output) trouble = trouble "--- unfinished: " name "\n" output[name]
	if ($1 == "FAIL") trouble = trouble $0 "\n"
	if ($1 == "ok") print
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
