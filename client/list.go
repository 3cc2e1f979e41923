package client

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MaxPageNames bounds the names in one page of a list.
const MaxPageNames = wire.MaxPageCount

// ListOptions select the names of a list.
type ListOptions struct {
	// IsRecursive lists every key under the prefix. Otherwise deeper keys appear once, as their next
	// prefix with a trailing slash.
	IsRecursive bool
	// IncludesDeleted also lists keys whose current version has no value.
	IncludesDeleted bool
	// After is a full name under the prefix, such as the previous page's NextAfter. Only later names
	// are listed. If it ends with a slash, the names under it are skipped too.
	After string
	// Limit bounds the names of one page; 0 selects MaxPageNames.
	Limit int
	// PageTimeout, if not 0, bounds the read of each page, for a list whose total time is unknown.
	PageTimeout time.Duration
}

// Page is part of a list, as of one sequence number.
type Page struct {
	// Names are full names, in byte order.
	Names []string
	// NextAfter is empty on the last page. Otherwise continue from it, even if Names is short or empty.
	NextAfter string
	// LastChange is the last block that changed this page or the session's access to it.
	LastChange uint64
}

// ListPage returns one page of the names under prefix, which is a namespace or a key, with or without
// a trailing slash. A quorum confirms the whole page, so no replica can add or hide a name.
func (s *Session) ListPage(ctx context.Context, prefix string, options ListOptions) (Page, error) {
	return s.listPageAt(ctx, nil, prefix, options)
}

// listPageAt reads the latest state if point is nil.
func (s *Session) listPageAt(ctx context.Context, point *wire.LogPoint, prefix string, options ListOptions) (Page, error) {
	prefix, err := operation.NormalizePrefix(prefix)
	if err != nil {
		return Page{}, newInvalidError(err)
	}
	if options.Limit < 0 || options.Limit > MaxPageNames {
		return Page{}, fmt.Errorf("%w: page limit %d, expected 0 to %d", ErrInvalid, options.Limit, MaxPageNames)
	}
	if options.After != "" && !strings.HasPrefix(options.After, prefix) {
		return Page{}, fmt.Errorf("%w: after=%.80q, expected a full name under %s", ErrInvalid, options.After, prefix)
	}
	if options.After == prefix { // The state machine would skip every name under it.
		options.After = ""
	}
	if options.PageTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, options.PageTimeout)
		defer cancel()
	}
	return s.readPage(ctx, prefix, &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{
		Prefix: prefix, IsRecursive: options.IsRecursive, IncludeDeleted: options.IncludesDeleted, After: options.After, Limit: uint32(options.Limit),
	}}, Point: point})
}

// List iterates over all pages. Each name that exists throughout appears exactly once, whatever others
// write meanwhile. An error is the last element. A page that continues a list waits for the company's
// request quota, until ctx ends or for PageTimeout.
func (s *Session) List(ctx context.Context, prefix string, options ListOptions) iter.Seq2[string, error] {
	return iteratePages(options.After, func(after string) (Page, error) {
		pageOptions := options
		pageOptions.After = after
		return retryLaterPage(ctx, after, options.PageTimeout, func() (Page, error) { return s.ListPage(ctx, prefix, pageOptions) })
	})
}

// ListNamespaces iterates over the namespaces ("company/namespace") of a company that the session may use.
func (s *Session) ListNamespaces(ctx context.Context, company string) iter.Seq2[string, error] {
	return iteratePages("", func(after string) (Page, error) {
		return retryLaterPage(ctx, after, 0, func() (Page, error) { return s.ListNamespacePage(ctx, company, after) })
	})
}

// ListNamespacePage returns one page of ListNamespaces. If two results are equal, the page has held between them.
func (s *Session) ListNamespacePage(ctx context.Context, company, after string) (Page, error) {
	query := &wire.NamespaceListQuery{Company: company, After: after}
	return s.readPage(ctx, company, &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: query}})
}

// retryLaterPage repeats a read that the request quota refuses, unless after is empty. The earlier pages may have
// spent the quota, so a new list would fail at the same page. A timeout of 0 leaves the end to ctx.
func retryLaterPage[P any](ctx context.Context, after string, timeout time.Duration, readPage func() (P, error)) (page P, err error) {
	if after == "" {
		return readPage()
	}
	err = connpool.NewRetryGate().RunRequest(ctx, timeout, hostapi.ErrRateLimited, func() (err error) {
		page, err = readPage()
		return err
	})
	return page, err
}

func (s *Session) readPage(ctx context.Context, subject string, query *wire.Query) (Page, error) {
	answer, err := s.read(ctx, subject, query)
	list := answer.Result.GetList()
	return Page{Names: list.GetNames(), NextAfter: list.GetNextAfter(), LastChange: answer.LastChange}, err
}

func iteratePages(firstAfter string, readPage func(after string) (Page, error)) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for after := firstAfter; ; {
			page, err := readPage(after)
			if err != nil {
				yield("", err)
				return
			}
			for _, name := range page.Names {
				if !yield(name, nil) {
					return
				}
			}
			if after = page.NextAfter; after == "" {
				return
			}
		}
	}
}
