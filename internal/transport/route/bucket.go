package route

import "time"

// Bucket is a token bucket that starts full. Its rate and size may differ from one call to the next.
type Bucket struct {
	spent float64
	at    time.Duration
}

// Take spends an amount, unless that would bring the total spent above limit.
func (b *Bucket) Take(now time.Duration, perSecond, amount, limit float64) bool {
	if now > b.at {
		b.spent, b.at = max(b.spent-(now-b.at).Seconds()*perSecond, 0), now
	}
	if b.spent+amount > limit {
		return false
	}
	b.spent += amount
	return true
}

// Earn gives an amount back.
func (b *Bucket) Earn(amount float64) { b.spent = max(b.spent-amount, 0) }
