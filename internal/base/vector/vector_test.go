package vector

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// TestMain prints the width and ends, for bestUnder.
func TestMain(m *testing.M) {
	if os.Getenv("PRINT_WIDTH") != "" {
		fmt.Print(Best())
		return
	}
	m.Run()
}

// bestUnder returns the width of a process with this GODEBUG.
func bestUnder(t *testing.T, godebug string) string {
	t.Helper()
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), "PRINT_WIDTH=1", "GODEBUG="+godebug)
	out, err := process.Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(out)
}

// offered is what Linux says that this processor has, if this build can use it.
func offered(t *testing.T) Width {
	info, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		t.Fatal(err)
	}
	flags := strings.Fields(string(info))
	switch {
	case !built || !slices.Contains(flags, "vaes") || !slices.Contains(flags, "vpclmulqdq"):
		return None
	case slices.Contains(flags, "avx512bw"):
		return Bits512
	}
	return Bits256
}

// A path that is not detected would be neither used nor tested, and nothing else would fail.
func TestTheWidthIsTheWidestThatIsAllowed(t *testing.T) {
	for godebug, want := range map[string]Width{
		"":                offered(t),
		"cpu.avx512f=off": min(offered(t), Bits256),
		"cpu.avx2=off":    None,
		"fips140=on":      None,
	} {
		if !built && godebug == "fips140=on" {
			continue // Go has no FIPS mode under purego
		}
		got := bestUnder(t, godebug)
		if got != want.String() {
			t.Errorf("GODEBUG=%s gives %s, want %v", godebug, got, want)
		}
	}
}

func TestUsableHasEveryWidthUpToTheBest(t *testing.T) {
	want := slices.DeleteFunc([]Width{None, Bits256, Bits512}, func(w Width) bool { return w > Best() })
	if !slices.Equal(Usable(), want) {
		t.Errorf("got %v, want %v", Usable(), want)
	}
	t.Log("The paths here are", Usable())
}
