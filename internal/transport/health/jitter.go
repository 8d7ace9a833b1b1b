package health

import "time"

const jitterHalfLife = 2 * time.Second

// Jitter learns how late an answer may be that usually comes soon. It counts only the delays that a brisk answer has followed,
// so steady slowness teaches it nothing. And it goes by the second longest of those, so neither does one pause or outage.
type Jitter struct {
	// unproven is the longest delay since the last brisk answer.
	unproven time.Duration
	delays   repeated
}

// Note takes how long one answer took, and the most that counts as brisk.
func (j *Jitter) Note(now, took, brisk time.Duration) {
	j.unproven = max(j.unproven, took)
	if took <= brisk {
		j.delays.renew(now, jitterHalfLife, j.unproven)
		j.unproven = 0
	}
}

// Delay returns the longest that has been usual of late.
func (j *Jitter) Delay(now time.Duration) time.Duration { return j.delays.read(now, jitterHalfLife) }
