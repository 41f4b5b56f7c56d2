package lockledger.checks;

import static lockledger.checks.Refusal.must;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JSON value, since the JDK reads none. Numbers must be integers, and a missing member is like null. */
public final class Json {
  private static final Pattern TOKEN =
      Pattern.compile("\\G[\\s\\uFEFF]*+(\"(?:[^\"\\\\]++|\\\\.)*+\"|-?\\d++|true|false|null|[\\[\\]{}:,])");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|(.))");
  private static final int MAX_DEPTH = 32;

  private String text;
  private final List<Json> items = new ArrayList<>();
  private final Map<String, Json> members = new HashMap<>();

  private Json() {}

  public static Json parse(String source) {
    var tokens = TOKEN.matcher(source);
    Json value = read(next(tokens), tokens, 0);
    must(source.substring(tokens.end()).isBlank(), "invalid", "text follows the JSON");
    return value;
  }

  private static String next(Matcher tokens) {
    must(tokens.find(), "invalid", "it is not JSON");
    return tokens.group(1);
  }

  private static Json read(String token, Matcher tokens, int depth) {
    must(depth < MAX_DEPTH && !"]}:,".contains(token), "invalid", "it is not JSON");
    var value = new Json();
    if (!token.equals("[") && !token.equals("{")) {
      value.text = token.startsWith("\"") ? unquote(token) : token.equals("null") ? null : token;
      return value;
    }
    value.text = "";
    String end = token.equals("[") ? "]" : "}";
    for (token = next(tokens); !token.equals(end);) {
      if (end.equals("]")) {
        value.items.add(read(token, tokens, depth + 1));
      } else {
        must(token.startsWith("\"") && next(tokens).equals(":"), "invalid", "it is not JSON");
        Json earlier = value.members.put(unquote(token), read(next(tokens), tokens, depth + 1));
        must(earlier == null, "invalid", "a member is repeated");
      }
      token = next(tokens);
      must(token.equals(end) || token.equals(","), "invalid", "it is not JSON");
      token = token.equals(",") ? next(tokens) : token;
    }
    return value;
  }

  private static String unquote(String token) {
    return ESCAPE.matcher(token.substring(1, token.length() - 1)).replaceAll(escape -> {
      if (escape.group(1) != null) {
        return Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16)));
      }
      int control = "bfnrt".indexOf(escape.group(2));
      return control < 0 ? Matcher.quoteReplacement(escape.group(2)) : "\b\f\n\r\t".substring(control, control + 1);
    });
  }

  public Json get(String name) {
    return members.getOrDefault(name, new Json());
  }

  public boolean has(String name) {
    return get(name).text != null;
  }

  public List<Json> items() {
    return items;
  }

  public String text() {
    must(text != null, "invalid", "a member is missing");
    return text;
  }

  public long number() {
    must(text().matches("-?\\d{1,18}"), "invalid", "a number is ill-formed");
    return Long.parseLong(text);
  }

  public Bytes hex() {
    must(text().matches("\\p{XDigit}*+") && text.length() % 2 == 0, "invalid", "hex digits are ill-formed");
    return Bytes.ofHex(text);
  }
}
