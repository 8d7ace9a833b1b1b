package resync

import (
	"context"
	"slices"

	"causeway/internal/cluster"
)

// passUpperLayers sends the layers above layer 0, newest first. So a half-filled copy lacks data, rather than shows old data.
func (j *Job) passUpperLayers(ctx context.Context) error {
	for _, layer := range slices.Backward(j.Store.Layers(j.unit()).Layers) {
		first := uint32(layer.Number.At(0) / cluster.ChunkSize)
		err := j.pass(ctx, func(from uint32) (uint32, bool, error) {
			chunk, found, err := j.Source.Next(max(from, first))
			return chunk, found && first <= chunk && chunk < first+cluster.MaxUnitSize/cluster.ChunkSize, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
