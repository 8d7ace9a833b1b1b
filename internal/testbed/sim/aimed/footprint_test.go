package aimed

import (
	"reflect"
	"strings"
	"testing/synctest"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/testbed/sim"
)

// What a server may take beyond the data that it counts.
const (
	// dataAllowance is for large writes to holes that a crash cut short: they go to their slots first.
	dataAllowance = 2 * sim.MiB
	// diskAllowance is for two journals, each with its step of growth, and for the ballast, the sums and the index.
	diskAllowance = 40 * sim.MiB
	// memoryAllowance is for the index and the buffers of a server at rest.
	memoryAllowance = 8 * sim.MiB
)

// checkFootprints compares what each server really takes with the bytes that it counts as used.
func (r *run) checkFootprints() {
	for _, name := range r.Named("s") {
		var counted, inDataFiles, onDisk, inMemory int64
		fits := r.within(2*checkpointed, func() bool { // a checkpoint frees the slots
			counted = r.UsedBytes(name)
			synctest.Wait() // nothing of this cluster runs until the next sleep
			inDataFiles, onDisk, inMemory = dataBytes(r.Story, name), r.Disk(name).Used(), scale{}.beyond(reflect.ValueOf(r.Server(name)))
			return inDataFiles <= counted+dataAllowance && onDisk <= counted+diskAllowance && inMemory <= memoryAllowance
		})
		if !fits {
			r.fail("%s counts %d bytes, and takes %d in its data files, %d on its disk and %d in memory", name, counted, inDataFiles, onDisk, inMemory)
		}
	}
}

func dataBytes(s *sim.Story, server string) (bytes int64) {
	files, err := s.Disk(server).List()
	s.Must(err)
	for _, file := range files {
		if strings.HasPrefix(file, "data") {
			bytes += int64(len(s.Disk(server).Written(file))) * cluster.BlockSize
		}
	}
	return bytes
}

// scale weighs one server, which the heap's own figures cannot: all nodes share the process. It has the addresses that it has seen.
type scale map[uintptr]bool

// ownedByServer leaves out the disk, the links, and whatever else leads to other nodes.
func ownedByServer(t reflect.Type) bool {
	path := strings.TrimPrefix(t.PkgPath(), "causeway/internal/")
	return strings.HasPrefix(path, "storage/") || path == "" || path == "base/fifo" || strings.HasPrefix(path, "cluster")
}

// beyond returns the bytes that a value refers to.
func (s scale) beyond(v reflect.Value) (bytes int64) {
	switch {
	case !v.IsValid():
		return 0
	case v.Type() == reflect.TypeFor[buf.Buf]():
		return int64(v.FieldByName("B").Len())
	case !ownedByServer(v.Type()):
		return 0
	}
	switch v.Kind() {
	case reflect.Interface:
		return s.beyond(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += s.beyond(v.Field(i))
		}
	case reflect.Array:
		return s.elements(v)
	case reflect.Pointer:
		if s.isNew(v) {
			return int64(v.Type().Elem().Size()) + s.beyond(v.Elem())
		}
	case reflect.Slice:
		if s.isNew(v) {
			return int64(v.Cap())*int64(v.Type().Elem().Size()) + s.elements(v)
		}
	case reflect.Map:
		if s.isNew(v) {
			for key, value := range v.Seq2() {
				bytes += int64(key.Type().Size()+value.Type().Size()) + s.beyond(key) + s.beyond(value)
			}
		}
	}
	return bytes
}

func (s scale) elements(v reflect.Value) (bytes int64) {
	if numbers := v.Type().Elem().Kind() <= reflect.Complex128; numbers {
		return 0
	}
	for i := range v.Len() {
		bytes += s.beyond(v.Index(i))
	}
	return bytes
}

func (s scale) isNew(v reflect.Value) bool {
	seen := v.IsNil() || s[v.Pointer()]
	s[v.Pointer()] = true
	return !seen
}
