package cluster

import "fmt"

// PacketLoss counts the packets that were sent on some links, repeats included, and those of them that were lost.
type PacketLoss struct{ Sent, Lost int }

// Plus returns the sum.
func (l PacketLoss) Plus(m PacketLoss) PacketLoss {
	return PacketLoss{l.Sent + m.Sent, l.Lost + m.Lost}
}

// String gives the rate. The sample is small, so it has no decimals.
func (l PacketLoss) String() string {
	percent := 100 * float64(l.Lost) / float64(max(l.Sent, l.Lost, 1))
	if percent < 1 {
		return "under 1%"
	}
	return fmt.Sprintf("about %.0f%%", percent)
}
