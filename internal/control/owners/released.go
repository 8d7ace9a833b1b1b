package owners

import (
	"fmt"
	"slices"
)

// keptReleased bounds Ownership.Released.
const keptReleased = 16

// checkShown refuses a release that would take the volume from somebody whom the operator was not shown.
func (c *Release) checkShown(v Volume) error {
	o := &v.Ownership
	now := slices.Clone(o.Writers)
	if o.Owner != nil {
		now = append(now, *o.Owner)
	}
	for _, w := range now {
		if c.Checked && !slices.Contains(c.Shown, w.Identity) {
			return fmt.Errorf("volume %s changed hands after the release was confirmed, so nothing was done: run the command again", v.Name)
		}
	}
	return nil
}

// noteReleased remembers the owner that a volume is being taken from.
func (t Change) noteReleased(o *Ownership) {
	if o.Owner != nil && !t.before(5) {
		o.Released = slices.Concat(o.Released[max(0, len(o.Released)+1-keptReleased):], []string{o.Owner.Identity})
	}
}

func (c *Release) sees(principal string) bool {
	_, found := slices.BinarySearch(c.Connected, principal)
	return found
}
