package store

// BlockIn returns the place within its chunk of the block at offset.
func BlockIn(offset int64) int { return int(offset % chunkSize / blockSize) }

// Block returns the i-th block of some data.
func Block(data []byte, i int) []byte { return data[i*blockSize:][:blockSize] }

// VersionIn looks a chunk up in its region's versions.
func VersionIn[V ~uint64](versions []V, chunk int64) Version {
	if i := int(chunk % RegionChunks); i < len(versions) {
		return Version(versions[i])
	}
	return 0
}
