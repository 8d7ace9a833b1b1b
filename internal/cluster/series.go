package cluster

import (
	"cmp"
	"slices"
)

// Series names the volume IDs that a log gave out between two gaps or restores. Two histories may
// give out one ID, but not in one series. It is zero for a volume that an earlier release made.
type Series uint64

// SeriesSpan is a run of IDs that were all destroyed in one series.
type SeriesSpan struct {
	Series      Series
	First, Last VolumeID
}

// SeriesSpans are in order, and no two of a series touch. The list is never changed in place.
type SeriesSpans []SeriesSpan

// With returns spans that cover some more.
func (s SeriesSpans) With(more ...SeriesSpan) (joined SeriesSpans) {
	all := slices.Concat(s, more)
	slices.SortFunc(all, func(a, b SeriesSpan) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.First, b.First))
	})
	joined = all[:0]
	for _, span := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].Series == span.Series && span.First-1 <= joined[n].Last {
			joined[n].Last = max(joined[n].Last, span.Last)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

func (s SeriesSpan) has(id VolumeID) bool { return s.First <= id && id <= s.Last }

// Has reports whether the volume with an ID in one series was destroyed.
func (s SeriesSpans) Has(id VolumeID, own Series) bool {
	return slices.ContainsFunc(s, func(o SeriesSpan) bool { return o.Series == own && o.has(id) })
}

// HasOther reports whether one with the same ID in another series was.
func (s SeriesSpans) HasOther(id VolumeID, own Series) bool {
	return own != 0 && slices.ContainsFunc(s, func(o SeriesSpan) bool { return o.Series != own && o.has(id) })
}

// Around returns the spans that have any of some sorted IDs.
func (s SeriesSpans) Around(ids []VolumeID) (spans SeriesSpans) {
	for _, span := range s {
		if at, _ := slices.BinarySearch(ids, span.First); at < len(ids) && span.has(ids[at]) {
			spans = append(spans, span)
		}
	}
	return spans
}
