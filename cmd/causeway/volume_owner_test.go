package main

import (
	"testing"

	"causeway/internal/control/admin"
)

func TestAReleaseDoesNotNameTheGuestThatItKept(t *testing.T) {
	var before, after admin.Volume
	before.Away, before.Outdated, after.Outdated = []string{"/fio"}, []string{"/desk", "/guest"}, []string{"/guest"}
	if got, want := clearedBy(before, after, admin.Releasing{NoBar: true}), some([]string{"/desk", "/fio"}); got != want {
		t.Errorf("it names %s, and cleared %s", got, want)
	}
}
