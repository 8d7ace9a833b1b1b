package place

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// explainRefusal adds the cause and the next step to an S3 server's refusal to serve an object.
func explainRefusal(err error) error {
	var advice string
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == "InvalidObjectState":
		advice = "it is in an archive class: recall it, as with `aws s3api restore-object`"
	case strings.HasPrefix(refusal.Code, "KMS."):
		advice = "the server cannot use its encryption key: make that key available"
	case refusal.StatusCode == http.StatusForbidden:
		advice = "access is denied: check the access keys, and the policies of the bucket and its encryption key"
	case refusal.Code == "SlowDown", refusal.StatusCode == http.StatusTooManyRequests:
		advice = "the server is throttling requests: wait"
	default:
		return err
	}
	return fmt.Errorf("%s; the server says: %w", advice, err)
}
