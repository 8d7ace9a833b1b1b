package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/base/words"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

func stripeFlags(cmd *cobra.Command, s *admin.Striping, byDefault string) {
	cmd.Flags().Var(quantityFlag[int64]{&s.Stripe, "size", parseStripe, formatSize}, "stripe",
		"the run of bytes that goes to one unit before the next has its turn, or none"+byDefault)
	cmd.Flags().IntVar(&s.StripeWidth, "stripe-width", 0, fmt.Sprintf("how many units take turns (default: %d)", placement.DefaultStripe.Width))
}

// newStripeFlags are those of a command that creates volumes.
func newStripeFlags(cmd *cobra.Command, s *admin.Striping) {
	stripeFlags(cmd, s, fmt.Sprintf(" (default: %s, or none with --unit-size or for a tiny volume)", quantity.ExactSize(placement.DefaultStripe.Run)))
}

func parseStripe(text string) (int64, error) {
	if text == "none" {
		return admin.NoStripe, nil
	}
	size, err := quantity.ParseSize(text)
	if err != nil || size == 0 {
		return 0, errors.New("give a size such as 4MiB, or none")
	}
	return size, nil
}

// describeLayout rounds no size of a unit or a stripe, since `volume recover` may need them.
func describeLayout(v admin.Volume) string {
	text := fmt.Sprintf("%s in %s of %s", formatSize(v.Size), words.Count(v.Units.Total, "unit"), formatUnitSize(v.UnitSize))
	if v.Stripe != 0 {
		text += fmt.Sprintf(", in stripes of %s that are %d wide", formatUnitSize(v.Stripe), v.StripeWidth)
	}
	return text
}

// formatUnitSize is formatSize, unless that would round.
func formatUnitSize(n int64) string {
	if read, _ := quantity.ParseSize(formatSize(n)); read != n {
		return quantity.ExactSize(n)
	}
	return formatSize(n)
}

// bytesAtRisk names the bytes of a volume that a unit has.
func bytesAtRisk(r admin.Risk) string {
	span := fmt.Sprintf("bytes %d to %d", r.Offset, r.Offset+r.Length-1)
	if r.Stripe == 0 {
		return span
	}
	return fmt.Sprintf("one run of %s in every %d of %s", formatUnitSize(r.Stripe), r.StripeWidth, span)
}
