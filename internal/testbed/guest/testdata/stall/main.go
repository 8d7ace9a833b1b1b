// Stall writes a block of a file and reads it back, past the cache, until the file STOP appears. It makes STOP.ready
// once it runs, and prints the longest that a request took. Usage: stall FILE STOP
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"syscall"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	file, stop := must(os.OpenFile(os.Args[1], os.O_RDWR|syscall.O_DIRECT, 0)), os.Args[2]
	block := must(syscall.Mmap(-1, 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	var longest time.Duration
	timed := func(request func([]byte, int64) (int, error)) {
		began := time.Now()
		must(request(block, 0))
		longest = max(longest, time.Since(began))
	}
	for n := uint64(1); syscall.Access(stop, 0) != nil; n++ {
		binary.BigEndian.PutUint64(block, n)
		timed(file.WriteAt)
		clear(block)
		timed(file.ReadAt)
		if got := binary.BigEndian.Uint64(block); got != n {
			log.Fatalf("wrote %d, and read %d", n, got)
		}
		if n == 50 { // the emulator has translated the code by now
			longest = 0
			must(os.Create(stop + ".ready"))
		}
	}
	fmt.Print(longest.Round(time.Millisecond))
}
