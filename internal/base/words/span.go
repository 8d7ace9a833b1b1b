package words

import (
	"fmt"
	"time"
)

// Span words a length of time to two or three digits: "0.4 ms", "38 ms", "1.2 s", "28 s", "14 min", "3.5 h".
func Span(d time.Duration) string {
	value, unit := d.Hours(), "h"
	switch {
	case d < time.Second:
		value, unit = d.Seconds()*1000, "ms"
	case d < 2*time.Minute:
		value, unit = d.Seconds(), "s"
	case d < 2*time.Hour:
		value, unit = d.Minutes(), "min"
	}
	if value < 9.95 {
		return fmt.Sprintf("%.1f %s", value, unit)
	}
	return fmt.Sprintf("%.0f %s", value, unit)
}
