package accessfile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/rivenmoor/heptad/internal/config"
)

var fieldNames = []string{"format_version", "namespaces", "grant", "scope", "grantee", "permission", "expires_at"}

// lineIndex holds the line numbers of a document's entries, which the TOML decoder does not report.
type lineIndex struct {
	namespaces []int
	// grants maps each entry's field names to their lines, and "" to its first line.
	grants []map[string]int

	text []byte
	// line is the number of the line at offset.
	offset, line int
	err          error
}

// indexLines takes content that decodes as a document.
func indexLines(content []byte) (*lineIndex, error) {
	text, err := config.DecodeText(content)
	index := &lineIndex{text: text, line: 1, err: err}
	var parser unstable.Parser
	for parser.Reset(text); index.err == nil && parser.NextExpression(); {
		index.addExpression(parser.Expression())
	}
	return index, cmp.Or(index.err, parser.Error())
}

func (l *lineIndex) findGrantLine(index int, field string) int {
	return cmp.Or(l.grants[index][field], l.grants[index][""])
}

// advanceTo returns the line of node, which does not precede that of an earlier call.
func (l *lineIndex) advanceTo(node *unstable.Node) int {
	offset := max(l.offset, int(node.Raw.Offset))
	l.line, l.offset = l.line+bytes.Count(l.text[l.offset:offset], []byte("\n")), offset
	return l.line
}

func (l *lineIndex) addExpression(expression *unstable.Node) {
	key := expression.Key()
	key.Next()
	name, line := string(key.Node().Data), l.advanceTo(key.Node())
	switch {
	case expression.Kind == unstable.Table || !key.IsLast():
		l.err = fmt.Errorf("line %d: expected [[grant]] or a field name without a period", line)
	case !slices.Contains(fieldNames, name): // The decoder ignores case, so "Scope" would silently replace "scope".
		l.err = fmt.Errorf("line %d: unknown field %s", line, name)
	case expression.Kind == unstable.ArrayTable:
		l.grants = append(l.grants, map[string]int{"": line})
	case name == "namespaces":
		for elements := expression.Value().Children(); elements.Next(); {
			l.namespaces = append(l.namespaces, l.advanceTo(elements.Node()))
		}
	case name == "grant":
		l.addInlineGrants(expression.Value())
	case name != "format_version":
		l.grants[len(l.grants)-1][name] = line
	}
}

func (l *lineIndex) addInlineGrants(array *unstable.Node) {
	for tables := array.Children(); tables.Next(); {
		l.grants = append(l.grants, map[string]int{"": l.advanceTo(tables.Node())})
		for fields := tables.Node().Children(); fields.Next(); {
			l.addExpression(fields.Node())
		}
	}
}
