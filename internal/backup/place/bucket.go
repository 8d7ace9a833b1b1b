package place

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"causeway/internal/base/wait"
)

// Server says how to reach S3. There is no default endpoint, and no metadata service is asked for keys.
type Server struct {
	// Endpoint is a URL with no path.
	Endpoint string
	// Region is asked of the server if it is empty.
	Region                             string
	AccessKey, SecretKey, SessionToken string
	// CABundle, if set, names a file with the only authorities that may vouch for the server.
	CABundle string
	// Encryption, if set, asks the server to encrypt each object: "AES256", or "aws:kms" with the key KMSKey or its default one.
	Encryption, KMSKey string
}

// callLimit bounds one call with the library's retries, so that a server which stops in mid-answer hangs nothing.
const callLimit = 30 * time.Minute

type bucket struct {
	client       *minio.Core
	name, prefix string
	encryption   encrypt.ServerSide // nil unless it is asked for
}

func openBucket(address string, s Server) (Place, error) {
	name, prefix, _ := strings.Cut(address, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("%q is no bucket's name (%w): give s3://BUCKET/PREFIX", name, err)
	}
	u, err := url.Parse(s.Endpoint)
	isURL := err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
	if !isURL || strings.Trim(u.Path, "/") != "" {
		return nil, errors.New("say where the S3 server is: set AWS_ENDPOINT_URL to https://HOST or http://HOST:PORT")
	}
	if s.AccessKey == "" || s.SecretKey == "" {
		return nil, errors.New("the S3 server needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	if s.CABundle != "" && u.Scheme == "https" {
		if transport.TLSClientConfig.RootCAs, err = readAuthorities(s.CABundle); err != nil {
			return nil, fmt.Errorf("%w: correct AWS_CA_BUNDLE", err)
		}
	}
	encryption, err := s.serverSide()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(u.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(s.AccessKey, s.SecretKey, s.SessionToken),
		Secure: u.Scheme == "https", Region: s.Region, Transport: onlyS3{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("%w: correct AWS_ENDPOINT_URL", err)
	}
	return &bucket{client, name, prefix, encryption}, nil
}

func readAuthorities(file string) (*x509.CertPool, error) {
	text, err := os.ReadFile(file)
	pool := x509.NewCertPool()
	if err == nil && !pool.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s has no certificate in PEM form", file)
	}
	return pool, err
}

func (s Server) serverSide() (encrypt.ServerSide, error) {
	switch {
	case s.Encryption == "aws:kms":
		return encrypt.NewSSEKMS(s.KMSKey, nil)
	case s.KMSKey != "":
		return nil, errors.New("--sse-kms-key-id goes with --sse aws:kms")
	case s.Encryption == "AES256":
		return encrypt.NewSSE(), nil
	case s.Encryption != "":
		return nil, fmt.Errorf("--sse cannot be %q: give AES256 or aws:kms", s.Encryption)
	}
	return nil, nil
}

func (b *bucket) object(key string) string { return path.Join("/", b.prefix, key)[1:] }

func (b *bucket) Name(key string) string { return "s3://" + path.Join(b.name, b.object(key)) }

func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	return b.PutInClass(ctx, key, data, "")
}

// conflictRetries bounds how often PutNew asks again after a conflict. The waits double, and come to 6.3 s at most.
const conflictRetries, firstConflictWait = 6, 100 * time.Millisecond

// PutNew asks again if S3 says that another conditional write of the key was under way. The library does not.
func (b *bucket) PutNew(ctx context.Context, key string, data []byte) error {
	var ifNone minio.PutObjectOptions
	ifNone.SetMatchETagExcept("*")
	err := b.put(ctx, key, data, ifNone)
	for retry := range conflictRetries {
		conflict := minio.ToErrorResponse(err).Code == "ConditionalRequestConflict"
		if !conflict || !wait.Sleep(ctx, firstConflictWait<<retry) {
			break
		}
		err = b.put(ctx, key, data, ifNone)
	}
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.StatusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case refusal.StatusCode == http.StatusNotImplemented, refusal.Code == minio.NotImplemented:
		return b.Put(ctx, key, data)
	}
	return explainRefusal(err, http.MethodPut)
}

// put has the server check the object against its MD5 before it stores it.
func (b *bucket) put(ctx context.Context, key string, data []byte, o minio.PutObjectOptions) error {
	o.DisableContentSha256, o.ServerSideEncryption = true, b.encryption
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	sum := md5.Sum(data)
	_, err := b.client.PutObject(ctx, b.name, b.object(key), bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(sum[:]), "", o)
	return err
}

var errCutShort = errors.New("the answer broke off")

// Get asks again if an answer breaks off. The library repeats only a call that got none.
func (b *bucket) Get(ctx context.Context, key string, into []byte) (data []byte, err error) {
	for range 3 {
		data, err = b.get(ctx, key, into)
		if !errors.Is(err, errCutShort) {
			break
		}
	}
	return data, err
}

func (b *bucket) get(ctx context.Context, key string, into []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, b.object(key), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, explainRefusal(err, http.MethodGet)
	}
	defer func() { _ = body.Close() }()
	if info.Size > MaxObject {
		return nil, ErrTooLarge
	}
	var data []byte
	if info.Size < 0 { // a proxy may leave out the length
		data, err = io.ReadAll(io.LimitReader(body, MaxObject))
	} else {
		data = sized(into, info.Size)
		_, err = io.ReadFull(body, data)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCutShort, err)
	}
	return data, nil
}

func (b *bucket) List(ctx context.Context, dir string) (map[string]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	prefix := strings.TrimPrefix(b.object(dir)+"/", "/")
	sizes := map[string]int64{}
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if o.Err != nil {
			return nil, explainRefusal(o.Err, http.MethodGet)
		}
		sizes[strings.TrimPrefix(o.Key, prefix)] = o.Size
	}
	return sizes, ctx.Err() // the library ends a cancelled listing as it does a whole one
}

func (b *bucket) Delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	err := b.client.RemoveObject(ctx, b.name, b.object(key), minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil
	}
	return explainRefusal(err, http.MethodDelete)
}
