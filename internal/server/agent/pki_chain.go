package agent

import (
	"context"
	"crypto/x509"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// chainCacheLifetime bounds the reads that anonymous callers cause, which count against the engine's quota.
const chainCacheLifetime = time.Second

// chainRoutes are the paths in a PKI mount that need no token, as in Vault.
var chainRoutes = map[string]methodTable{
	"ca": newChainRoute(func(c *call, chain []*x509.Certificate) error {
		return c.sendContent("application/pkix-cert", chain[0].Raw)
	}),
	"ca/pem":        newChainRoute(func(c *call, chain []*x509.Certificate) error { return c.sendPEM(chain[:1]) }),
	"ca_chain":      newChainRoute((*call).sendPEM),
	"cert/ca":       newChainRoute(func(c *call, chain []*x509.Certificate) error { return c.sendChainData(chain[:1]) }),
	"cert/ca_chain": newChainRoute((*call).sendChainData),
}

// cachedChain is the last result of reading the CA of one mount.
type cachedChain struct {
	mutex      sync.Mutex
	chain      []*x509.Certificate
	err        error
	expiryTime time.Time
}

// findChainRoute returns the route of chainRoutes for path and sets c.mount, or returns nil.
func (c *call) findChainRoute(path string) methodTable {
	for _, m := range c.agent.configuredMounts {
		if m.engine != enginePKI {
			continue
		}
		if rest, isInMount := strings.CutPrefix(path, m.path+"/"); isInMount && chainRoutes[rest] != nil {
			c.mount = m
			return chainRoutes[rest]
		}
	}
	return nil
}

func newChainRoute(send func(*call, []*x509.Certificate) error) methodTable {
	return methodTable{http.MethodGet: func(c *call) error {
		if err := c.parameters.checkAllTaken(); err != nil {
			return err
		}
		chain, err := c.loadChain()
		if err != nil {
			return err
		}
		return send(c, chain)
	}}
}

// loadChain returns the certificates of the mount's CA. Concurrent calls share one read.
func (c *call) loadChain() ([]*x509.Certificate, error) {
	entry, _ := c.agent.chainsByMount.LoadOrStore(c.mount.path, &cachedChain{})
	cached := entry.(*cachedChain)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if time.Now().Before(cached.expiryTime) {
		return cached.chain, cached.err
	}
	c.cancel() // The result is shared, so it must not depend on this caller's connection.
	c.ctx, c.cancel = context.WithTimeout(context.WithoutCancel(c.request.Context()), c.agent.config.Timeout)
	authority, err := c.readAuthority()
	if cached.chain, cached.err, cached.expiryTime = nil, err, time.Now().Add(chainCacheLifetime); err == nil {
		cached.chain = authority.Chain
	}
	return cached.chain, cached.err
}

func formatPEMChain(chain []*x509.Certificate) string {
	return strings.Join(certificateFormat{}.encodeChain(chain...), "\n")
}

func (c *call) sendPEM(chain []*x509.Certificate) error {
	return c.sendContent("application/pem-certificate-chain", []byte(formatPEMChain(chain)+"\n"))
}

func (c *call) sendChainData(chain []*x509.Certificate) error {
	data := map[string]any{"certificate": formatPEMChain(chain), "revocation_time": 0}
	if strings.HasSuffix(c.request.URL.Path, "_chain") {
		data["ca_chain"] = data["certificate"]
	}
	return c.sendData(data)
}

// sendContent is sendBody for a response that is not JSON.
func (c *call) sendContent(contentType string, content []byte) error {
	c.writer.Header().Set("Content-Type", contentType)
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = c.writer.Write(content)
	return nil
}
