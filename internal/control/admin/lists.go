package admin

// list copies a slice, and never returns nil.
func list[T any](s []T) []T { return append([]T{}, s...) }

func each[T, U any](s []T, f func(T) U) []U {
	mapped := make([]U, len(s))
	for i, v := range s {
		mapped[i] = f(v)
	}
	return mapped
}

func first[T any](s []T) []T { return list(s[:min(len(s), listed)]) }

// one counts a condition.
func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
