package place

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

const invalidObjectState = "InvalidObjectState"

// fullBucket has the codes by which servers say that they have no space.
var fullBucket = []string{"QuotaExceeded", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded", "InsufficientCapacity"}

// explainRefusal adds the cause and the next step to an S3 server's refusal of a request with some method.
func explainRefusal(err error, method string) error {
	var advice string
	_, untrusted := errors.AsType[x509.UnknownAuthorityError](err)
	switch refusal := minio.ToErrorResponse(err); {
	case untrusted:
		return fmt.Errorf("%w: set AWS_CA_BUNDLE to a file with the certificate of the server's authority", err)
	case refusal.Code == invalidObjectState && method == http.MethodGet:
		return fmt.Errorf("%w; the server says: %w", ErrArchived, err)
	case refusal.Code == "ExpiredToken", refusal.Code == "InvalidToken", refusal.Code == "TokenRefreshRequired":
		advice = "the session token has expired, or is wrong: set a new AWS_SESSION_TOKEN, with its keys"
	case refusal.Code == "InvalidAccessKeyId", refusal.Code == "SignatureDoesNotMatch":
		advice = "the keys are wrong: check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
	case refusal.Code == minio.NoSuchBucket:
		advice = "there is no such bucket: make it, or correct its name"
	case slices.Contains(fullBucket, refusal.Code), refusal.StatusCode == http.StatusInsufficientStorage:
		advice = "the bucket is full: raise its quota, or free space with `causeway backup prune`"
	case refusal.Code == "InvalidStorageClass":
		advice = "the server has no such storage class: correct --storage-class"
	case strings.HasPrefix(refusal.Code, "KMS."):
		advice = "the server cannot use its encryption key: make that key available"
	case refusal.StatusCode == http.StatusForbidden && method == http.MethodPut:
		advice = "access is denied: check the access keys and the bucket's policy, and add --sse if that demands encryption on the server"
	case refusal.StatusCode == http.StatusForbidden && method == http.MethodPost:
		advice = "the recall is denied: let the access key use s3:RestoreObject"
	case refusal.StatusCode == http.StatusForbidden:
		advice = "access is denied: check the access keys, and the policies of the bucket and its encryption key"
	case refusal.Code == "SlowDown", refusal.StatusCode == http.StatusTooManyRequests:
		advice = "the server is throttling requests: wait"
	default:
		return err
	}
	return fmt.Errorf("%s; the server says: %w", advice, err)
}
