package place

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// Tiered is a Place with storage classes, some of which serve an object only once it has been recalled.
type Tiered interface {
	// PutInClass is Put, into a class such as DEEP_ARCHIVE.
	PutInClass(ctx context.Context, key string, data []byte, class string) error
	// Recall reports whether an object that is not empty can be read. If it cannot, it has a readable copy made, unless one is under way.
	// It prolongs a copy that would expire sooner than is asked for.
	Recall(ctx context.Context, key string, how Recall) (ready bool, err error)
}

// ErrArchived is in the error of Get for an object that must be recalled first.
var ErrArchived = errors.New("it is in an archive class: recall it with `causeway backup recall`")

// Recall says how a readable copy of an archived object is made.
type Recall struct {
	// Tier is Bulk, Standard or Expedited.
	Tier string
	// Days is how long the copy stays. The class INTELLIGENT_TIERING moves the object itself, and takes no heed of it.
	Days int
}

func (b *bucket) PutInClass(ctx context.Context, key string, data []byte, class string) error {
	return explainRefusal(b.put(ctx, key, data, minio.PutObjectOptions{StorageClass: class}), http.MethodPut)
}

func (b *bucket) Recall(ctx context.Context, key string, how Recall) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	ready, expires, err := b.probe(ctx, key)
	const slack = time.Hour // or each look would prolong a copy that has just been made
	lastsLongEnough := expires.IsZero() || time.Until(expires).Hours()+slack.Hours() >= 24*float64(how.Days)
	if err != nil || ready && lastsLongEnough {
		return ready, err
	}
	err = b.askForRecall(ctx, key, how)
	if minio.ToErrorResponse(err).Code == minio.InvalidArgument && how.Days > 0 { // a backup may have packs in several classes
		err = b.askForRecall(ctx, key, Recall{Tier: how.Tier})
	}
	switch minio.ToErrorResponse(err).Code {
	case "RestoreAlreadyInProgress":
		return ready, nil
	case "ObjectAlreadyInActiveTierError", invalidObjectState: // its recall may just have ended
		if ready, _, err := b.probe(ctx, key); ready || err != nil {
			return ready, err
		}
		return false, err
	}
	return ready && err == nil, explainRefusal(err, http.MethodPost)
}

// probe reads one byte. The headers that name an object's class differ from server to server, but this refusal does not.
// expires is zero unless the object is a recalled copy.
func (b *bucket) probe(ctx context.Context, key string) (readable bool, expires time.Time, _ error) {
	var firstByte minio.GetObjectOptions
	_ = firstByte.SetRange(0, 0) // which is a valid range
	body, info, _, err := b.client.GetObject(ctx, b.name, b.object(key), firstByte)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return false, expires, fs.ErrNotExist
	case code == invalidObjectState:
		return false, expires, nil
	case err != nil:
		return false, expires, explainRefusal(err, http.MethodGet)
	case info.Restore != nil:
		expires = info.Restore.ExpiryTime
	}
	return true, expires, body.Close()
}

func (b *bucket) askForRecall(ctx context.Context, key string, how Recall) error {
	var request minio.RestoreRequest
	request.SetGlacierJobParameters(minio.GlacierJobParameters{Tier: minio.TierType(how.Tier)})
	if how.Days > 0 {
		request.SetDays(how.Days)
	}
	return b.client.RestoreObject(ctx, b.name, b.object(key), "", request)
}
