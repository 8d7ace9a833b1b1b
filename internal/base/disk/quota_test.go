package disk

import (
	"testing"
	"unsafe"
)

func TestQuotaNarrowsTheRoom(t *testing.T) {
	if size := unsafe.Sizeof(quota{}); size != 112 {
		t.Fatalf("Linux writes 112 bytes, and a quota has %d", size)
	}
	const free, total = 500 << 9, 1000 << 9
	for q, want := range map[quota][2]int64{
		{used: 1 << 20}:                 {free, total},
		{hardLimit: 100, used: 40}:      {60 << 9, 100 << 9},
		{hardLimit: 100, softLimit: 50}: {50 << 9, 50 << 9},
		{softLimit: 100, used: 140}:     {0, 100 << 9},
		{hardLimit: 900}:                {free, 900 << 9},
		{hardLimit: 1<<64 - 1}:          {free, total},
	} {
		if gotFree, gotTotal := q.limit(free, total); [2]int64{gotFree, gotTotal} != want {
			t.Errorf("%+v leaves %d of %d bytes, want %v", q, gotFree, gotTotal, want)
		}
	}
}
