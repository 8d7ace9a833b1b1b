package disk

import (
	"testing"
	"unsafe"
)

func TestQuotaNarrowsTheRoom(t *testing.T) {
	if size := unsafe.Sizeof(quota{}); size != 72 {
		t.Fatalf("Linux writes 72 bytes, and a quota has %d", size)
	}
	const free, total = 500 << 10, 1000 << 10
	for q, want := range map[quota][2]int64{
		{used: 1 << 20}:                   {free, total},
		{hardLimit: 100, used: 40 << 10}:  {60 << 10, 100 << 10},
		{hardLimit: 100, softLimit: 50}:   {50 << 10, 50 << 10},
		{softLimit: 100, used: 140 << 10}: {0, 100 << 10},
		{hardLimit: 900}:                  {free, 900 << 10},
		{hardLimit: 1<<64 - 1}:            {free, total},
	} {
		if gotFree, gotTotal := q.limit(free, total); [2]int64{gotFree, gotTotal} != want {
			t.Errorf("%+v leaves %d of %d bytes, want %v", q, gotFree, gotTotal, want)
		}
	}
}
