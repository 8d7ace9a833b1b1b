package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

const (
	// pathPrefix carries the API's version. The operation's name follows it.
	pathPrefix = "/v1/"
	// idHeader carries Call.ID, as any text that is unique to the command.
	idHeader = "Idempotency-Key"
)

// Open returns a client of the managers that a --dir's cluster file lists, as its operator.
func Open(dir string) (*Client, error) {
	file, err := config.LoadCluster(dir)
	if err != nil {
		return nil, err
	}
	creds, err := file.Admin()
	if err != nil {
		return nil, err
	}
	return Dial(creds, file), nil
}

// Dial returns a client of the managers that a cluster file lists. It connects at the first call.
func Dial(creds *pki.Credentials, file *config.Cluster) *Client {
	v := &vetting{file: file, saved: file.Heard(creds)}
	pool, witnesses := &connections{creds: creds, vet: v.byAll}, &connections{creds: creds, vet: v.byDirectory}
	endpoints := make([]Endpoint, len(file.Managers))
	heard := &standings{}
	for i, m := range file.Managers {
		endpoints[i] = remote{pool, m.Name, m.Address, headersFor(file), heard}
		v.others = append(v.others, remote{witnesses, m.Name, m.Address, headersFor(file), heard})
	}
	c := NewClient(endpoints...)
	c.vetting = v
	return c
}

// connections are those that were made with the certificate now in use. Older ones are left to close when idle.
type connections struct {
	creds *pki.Credentials
	// vet must pass a manager before it is sent anything.
	vet func(ctx context.Context, addr string, shown cluster.Credential) error

	mu     sync.Mutex
	shown  *x509.Certificate
	client *http.Client
}

func (c *connections) current() *http.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cert := c.creds.Certificate(); cert != c.shown {
		c.shown, c.client = cert, &http.Client{Transport: &http.Transport{DialTLSContext: c.dial, IdleConnTimeout: 30 * time.Second}}
	}
	return c.client
}

func (c *connections) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	const connect = 3 * time.Second // with the handshake
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connect}, Config: c.creds.ClientTLS(cluster.Identity{Role: cluster.Manager})}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	shown, _ := pki.CredentialOf(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]) // the handshake has checked it
	if err := c.vet(ctx, addr, shown); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// remote is an Endpoint over HTTP.
type remote struct {
	pool    *connections
	name    string
	addr    string
	headers http.Header
	heard   *standings
}

func (r remote) Call(ctx context.Context, c Call) (reply Reply, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.addr+pathPrefix+c.Op, bytes.NewReader(c.Args))
	if err != nil {
		return reply, err
	}
	req.Header = r.headers.Clone()
	r.heard.nameUnjoined(req.Header)
	req.Header.Set("Content-Type", "application/json")
	if c.ID != 0 {
		req.Header.Set(idHeader, fmt.Sprint(c.ID))
	}
	resp, err := r.pool.current().Do(req)
	if u, ok := errors.AsType[*url.Error](err); ok {
		err = fmt.Errorf("%s: %w", r.addr, u.Err)
	}
	if err != nil {
		return reply, err
	}
	defer func() { _ = resp.Body.Close() }()
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
		return reply, fmt.Errorf("%s: %s is not the admin API's answer: %w", r.addr, resp.Status, err)
	}
	reply.shown, _ = pki.CredentialOf(resp.TLS.PeerCertificates[0]) // the handshake has checked it
	reply.standing = standing(resp.Header.Get(standingHeader))
	r.heard.awaited.Store(r.name, resp.Header.Values(awaitedHeader))
	return reply, nil
}
