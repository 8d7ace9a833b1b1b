package health

import (
	"os"
	"strings"
)

var off = os.Getenv("CW_OFF")

// On is an experiment's switch.
func On(k string) bool { return off != "all" && !strings.Contains(off, k) }
