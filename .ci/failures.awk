# Reads the output of `go test -v`, and drops that of the tests that passed. It exits with 1 if a test was skipped.

/--- SKIP/ { skipped = 1 }
/^(panic|fatal error): / { crashed = 1 }
crashed && !/^FAIL\t/ { print; next }

/^=== / { test = $3; next }
/^ *--- (PASS|FAIL|SKIP): / {
	if ($2 != "PASS:") printf "%s\n%s", $0, output[$3]
	delete output[$3]
	test = ""
	next
}

# A package's last line. Tests that never ended have their say here.
/^(ok  |FAIL|\?   )\t/ {
	if ($1 == "FAIL") for (name in output) printf "--- unfinished: %s\n%s", name, output[name]
	if ($1 != "?") print
	split("", output)
	test = ""
	crashed = 0
	next
}

test != "" { output[test] = output[test] $0 "\n"; next }
$0 != "PASS" { print }

END {
	if (skipped) print "Tests were skipped: install what they ask for, and add it to .ci/run."
	exit skipped
}
