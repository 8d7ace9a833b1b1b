package cluster

import "slices"

// Series names the volume IDs that a log gave out between two gaps or restores. Two histories may
// give out one ID, but not in one series. It is zero for a volume that an earlier release made.
type Series uint64

// SeriesSpan covers the IDs that were destroyed in one series. Every ID in it was given out in that series.
type SeriesSpan struct {
	Series      Series
	First, Last VolumeID
}

// SeriesSpans has one span for each series. It is never changed in place.
type SeriesSpans []SeriesSpan

// With returns spans that cover some more.
func (s SeriesSpans) With(more ...SeriesSpan) SeriesSpans {
	s = slices.Clone(s)
	for _, m := range more {
		if at := slices.IndexFunc(s, func(o SeriesSpan) bool { return o.Series == m.Series }); at >= 0 {
			s[at].First, s[at].Last = min(s[at].First, m.First), max(s[at].Last, m.Last)
		} else {
			s = append(s, m)
		}
	}
	return s
}

// HasOther reports whether a volume's ID was also given out in another series.
func (s SeriesSpans) HasOther(id VolumeID, own Series) bool {
	return own != 0 && slices.ContainsFunc(s, func(o SeriesSpan) bool { return o.Series != own && o.First <= id && id <= o.Last })
}
