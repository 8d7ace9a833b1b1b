package place

import (
	"context"
	"errors"
	"io/fs"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// Tiered is a Place with storage classes, some of which serve an object only once it has been recalled.
type Tiered interface {
	// PutInClass is Put, into a class such as DEEP_ARCHIVE.
	PutInClass(ctx context.Context, key string, data []byte, class string) error
	// Recall reports whether an object that is not empty can be read. If it cannot, it has a readable copy made, unless one is under way.
	Recall(ctx context.Context, key string, how Recall) (ready bool, err error)
}

// ErrArchived is in the error of Get for an object that must be recalled first.
var ErrArchived = errors.New("it is in an archive class: recall it with `causeway backup recall`")

// Recall says how a readable copy of an archived object is made.
type Recall struct {
	// Tier is Bulk, Standard or Expedited.
	Tier string
	// Days is how long the copy stays. It must be zero for the class INTELLIGENT_TIERING, which moves the object itself.
	Days int
}

func (b *bucket) PutInClass(ctx context.Context, key string, data []byte, class string) error {
	return explainRefusal(b.put(ctx, key, data, minio.PutObjectOptions{StorageClass: class}), http.MethodPut)
}

// Recall reads one byte. The headers that name an object's class differ from server to server, but this refusal does not.
func (b *bucket) Recall(ctx context.Context, key string, how Recall) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var firstByte minio.GetObjectOptions
	_ = firstByte.SetRange(0, 0) // which is a valid range
	body, _, _, err := b.client.GetObject(ctx, b.name, b.object(key), firstByte)
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return false, fs.ErrNotExist
	case invalidObjectState:
	default:
		if err != nil {
			return false, explainRefusal(err, http.MethodGet)
		}
		return true, body.Close()
	}
	var request minio.RestoreRequest
	request.SetGlacierJobParameters(minio.GlacierJobParameters{Tier: minio.TierType(how.Tier)})
	if how.Days > 0 {
		request.SetDays(how.Days)
	}
	err = b.client.RestoreObject(ctx, b.name, b.object(key), "", request)
	if minio.ToErrorResponse(err).Code == "RestoreAlreadyInProgress" {
		return false, nil
	}
	return false, explainRefusal(err, http.MethodPost)
}
